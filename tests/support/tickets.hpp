// crypto::issue_tickets, for tests that have no directory and no device store.
#pragma once

#include "crypto/ticket.hpp"
