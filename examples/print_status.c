/* Prints the status of a client. Usage: print_status '{"network_file":...,"state_directory":...}' */
#include <cedarline/cedarline.h>
#include <stdio.h>

int main(int argument_count, char** arguments) {
  char* error = NULL;
  cedarline_client* client =
      cedarline_create_client(argument_count == 2 ? arguments[1] : NULL, &error);
  if (client == NULL) {
    fprintf(stderr, "print_status: %s\n", error != NULL ? error : "out of memory");
    cedarline_free_string(error);
    return 2;
  }
  char* reply = cedarline_execute_command(client, "{\"command\":\"get_status\"}");
  const int exit_status = reply == NULL || puts(reply) == EOF;
  cedarline_free_string(reply);
  cedarline_destroy_client(client);
  return exit_status;
}
