package main

// After each wake-up of the process, the Go runtime's monitor thread polls in sleeps of 20 µs. A timer slack of 1 ms lets
// the kernel merge them (journal/coot-state-and-import.md). A thread inherits the slack when it is created, and only
// a C constructor runs before the runtime creates that one. If prctl fails, the default slack remains.

/*
#include <sys/prctl.h>

static const unsigned long timer_slack_ns = 1000000;

__attribute__((constructor)) static void set_timer_slack(void) { prctl(PR_SET_TIMERSLACK, timer_slack_ns, 0UL, 0UL, 0UL); }
*/
import "C"
