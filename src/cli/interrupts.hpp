// Ctrl-C and its like, for a command that must tidy up before it ends.
#pragma once

namespace millrace::inline cli {

// From now on SIGINT, SIGTERM and SIGHUP are only counted.
void count_interrupts();
int interrupts();

}  // namespace millrace::inline cli
