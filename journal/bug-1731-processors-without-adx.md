# 1731: most programs do not start on x86-64 processors without ADX (open)

**Found by** an independent test of the clients (model-labelled), under emulation. It is also in 0.4.0.

**How it shows.** `qemu-x86_64 -cpu Haswell bin/heron --version` prints "Caught SIGILL in blst_cgo_init". So do teal, the signer and `puddlewick`; coot starts. A virtual machine with an old processor model hides ADX too.

**Cause.** blst is built without `-D__BLST_PORTABLE__`.

**Not tried.** That flag selects the code at run time. Its cost has not been measured.

**Test.** None: it needs an emulator.
