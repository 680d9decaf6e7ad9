# T80-4 and T80-5: a profile that runs ahead of its script

A model tester found both in the change that runs a login profile before T.

**T80-4.** A profile that gives no environment, as with `exec zsh`, ran again after the gate. At 3.3 s the piece then missed every window, and was requeued without end.
A launcher now runs its profile once, whatever that gives. The tester's script passes.

**T80-5.** A slow profile that exported 300 kB hung its `prepare` command. The launcher writes those variables on its gate before its exec, and the watchdog read them only after that exec.
It now reads from the launch on. `TestASlowProfileMayExportMoreThanASocketHolds` shows it.
