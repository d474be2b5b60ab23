# Confining executors, and Android

## Confinement

An executor had the node's rights, so one bug in wazero's compiler would have exposed the device's keys.

| Way to deliver a large input | Verdict |
| --- | --- |
| Through the pipe | Another copy, on the node's core, and a whole batch in the executor's memory |
| A passed descriptor | Tightest, but Windows needs a second path, and wazero's cache opens files anyway |
| A hard link in a private directory | exFAT has none |
| The right to read blobs, without the right to list them | Chosen. A blob's name is its digest, so the name is the capability. |

Landlock binds a rule to an inode. After the cache is deleted and created again, a running executor cannot read it, which looks like a damaged entry. So only a new executor's failure removes an entry. The systemd unit's filter now names the calls of both mechanisms, because an executor that is refused them runs unconfined.

## Android

wazero 1.12 interprets on Android only because its list of systems lacks the name. The obvious remedy, shipping the static Linux build, fails twice by the sources: Go calls `pidfd_open` unguarded unless it is built for Android, which kills the process before Android 12, and Termux from Google Play needs a position-independent binary for the linker. So the Android build selects the compiler itself. Under qemu-user, `ceres check spin` with 20 million iterations took 21.3 s before and 2.4 s after, start-up included (one run each).

glibc's loader cannot imitate Android's linker as a command: it removes the program's path from the arguments, while Android leaves that to libc, which Go bypasses.

## What has been run of the Android build

The build compiles programs to machine code. Under qemu-user, with glibc's loader in place of Android's, it passes the sandbox's tests except three that need `RLIMIT_DATA`, which qemu ignores, and one that starts many executors at once, where a forked child of qemu often hangs before `exec`. The linker's arguments and the filter that traps `statx` are imitated on amd64. **Not run at all:** Android's own linker, its SELinux policy and seccomp filter, Termux, and the steps above.

Android kills an app's child processes if they use much CPU time or number more than 32. Termux from Google Play starts programs through the system's linker.
