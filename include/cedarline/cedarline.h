/* The C interface of Cedarline's client. Its binary interface is stable: options, commands, replies
 * and events are JSON objects in UTF-8, so a new one needs no new symbol and no new layout.
 *
 * Every function is thread-safe, and none calls back into the application. Each returned `char*`
 * belongs to the caller, who passes it to cedarline_free_string. */
#ifndef CEDARLINE_CEDARLINE_H
#define CEDARLINE_CEDARLINE_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct cedarline_client cedarline_client;

/* The results of the functions that return a status. */
enum {
  CEDARLINE_OK = 0,
  CEDARLINE_INVALID_ARGUMENT = -1,
  CEDARLINE_LIMIT_EXCEEDED = -2,
  CEDARLINE_NOT_CONNECTED = -3,
  CEDARLINE_INTERNAL_ERROR = -4 /* Such as a failed allocation. */
};

/* Returns a static string, such as "0.3.0". */
const char* cedarline_get_version(void);

/* Returns a JSON array with the name, summary and parameters of each command of this version. */
char* cedarline_describe_commands(void);

/* Starts a client, and resumes its stored session if there is one. `options` is such as
 * {"network_file":"network.toml","state_directory":"state"}. On failure it returns NULL. Unless
 * `error_message` is NULL, it receives the cause, or NULL on success. */
cedarline_client* cedarline_create_client(const char* options, char** error_message);

/* Hangs up and stops the client within 15 s; the session stays resumable. No other thread may be
 * using `client`. NULL is ignored. */
void cedarline_destroy_client(cedarline_client* client);

/* Runs a request such as {"command":"call","user":"bob"}, and returns its reply within 5 s. The
 * reply reports every failure. NULL means that an argument is NULL or that memory is exhausted. */
char* cedarline_execute_command(cedarline_client* client, const char* request);

/* Returns a status at once. After CEDARLINE_OK, exactly one reply becomes a message, with the
 * request's "id". The status is CEDARLINE_LIMIT_EXCEEDED while 16,384 replies are unread or due. */
int cedarline_submit_command(cedarline_client* client, const char* request);

/* Returns the next event, warning or reply to a submitted command; or NULL if there is none within
 * `timeout_ms`. A negative timeout never expires. */
char* cedarline_receive_message(cedarline_client* client, int timeout_ms);

/* Returns a descriptor for an event loop. It is readable while a message waits. The application
 * must neither read nor close it. */
int cedarline_get_message_descriptor(cedarline_client* client);

/* With the option pcm_sample_rate, the application calls each of these every 20 ms, with 20 ms of
 * mono audio: what its microphone has captured, and a buffer for what its speaker is to play.
 * Unless the call is connected, the status is CEDARLINE_NOT_CONNECTED and the buffer gets silence. */
int cedarline_send_pcm_frame(cedarline_client* client, uint64_t call_id, const int16_t* samples,
                             size_t sample_count);
int cedarline_receive_pcm_frame(cedarline_client* client, uint64_t call_id, int16_t* samples,
                                size_t sample_count);

/* NULL is ignored. */
void cedarline_free_string(char* text);

#ifdef __cplusplus
}
#endif

#endif
