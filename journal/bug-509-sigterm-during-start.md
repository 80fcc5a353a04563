# Bug 509: SIGTERM during start-up gave an error or a panic

Found by an independent test of the core (model-labelled).

**How it showed.** heron exited with status 1 in 106 of 250 tries, and coot and teal each panicked once.

## heron

heron reported gossipsub's cancelled start as a fatal error. A start that a signal cancels now ends with status 0. `TestSignalDuringTheStartIsNoError` failed with the reported message. The script passes: none of 250 tries gave status 1. In 219 of them the signal itself ended the process.

## coot

coot closed the libp2p host while a dial could be starting. It now says goodbye and leaves the host to the end of the process. A signal during a bundle download also gives status 0 now, which has no test. `TestStopKeepsTheTransportOfARunningDial` failed before; it checks the panic's precondition, not the race. In 250 tries of the script coot never exited with 1 or 2, which is weak evidence at the earlier rate of 1 in 450. In 59 the signal came before the handler was installed.

## teal

By libp2p's source, a forced direct dial looks up its transport without a check, and a closing host has removed it. teal used such dials to bypass libp2p's backoff. It now clears the backoff instead. The script passes, but the panic showed once in about 450 starts, so that proves little. `TestDialFailsWithoutPanicIfTheHostClosesMeanwhile` closes libp2p's swarm between its two lookups of the transport; with the forced dial put back, it panicked in libp2p's `nonProxyAddr` in 20 of 20 runs. `TestRedialIgnoresTheBackoffOfLibp2p` was seen failing when the backoff is not cleared.
