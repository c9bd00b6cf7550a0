# Bug 445: another mount can overwrite a running program

**Found by** the independent tester of clients (a model), on Linux 7.3.0. `cp` onto a program that runs on another mount gives no `ETXTBSY`, and the program crashes.

**Cause.** Each kernel counts only its own running programs. Their pages follow the file, as those of a shared library do on a local disk.

**Open; no fix was tried.** It would take a new kind of lock at the owner for each `execve`. `clients/overwrite_of_running_program_succeeds` is the expected failure.
