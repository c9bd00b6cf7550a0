# Untraceable callers are refused by default

## Problem

FUSE omits facts that the right reply depends on: whether a write is an append, whether two requests are one system call, and which
program took a refusal for a missing file. The mount reads them from `/proc`. Where it could not, it guessed, and each guess had a
failing script: losses in bugs 332, 430, 750 and 756, wrong answers in 310, 313, 320 and 346, and errors in 410, 443, 628 and 751.
A mount in a container sees thread 0 for every caller outside it, and logged no warning.

## Options

| Option | Result |
|---|---|
| Improve each guess | Tried in the journals of those bugs. All callers share thread 0, so a guess for one process fails another (751). |
| Warn at the start | A mount with its own `/proc` starts correctly, and learns of an outside caller only from its request. A warning also saves no data. |
| Refuse every request of thread 0 | The kernel's write-backs, read-ahead and releases have thread 0 too, and a refusal of those loses saved stores. |
| **Refuse to start without the rights, and refuse opens and changes by thread 0** | Chosen. An untraceable process gets no descriptor and changes no name, so it cannot act on a wrong answer. |

The start checks `CAP_SYS_ADMIN`, `CAP_SYS_PTRACE`, the PID namespace of `/proc`, Yama's scope 3 and one real `open_tree`, which a seccomp
filter can deny to a process that has the capability. Scope 3 is from the kernel's documentation: the test machine has no Yama.

A mount that cannot reach its root cannot lower the kernel's size of a file (332), so it refuses opens of mutable files. It retains the root
before the check, since a lazy unmount could otherwise come between the check and the open. A root that is visible only in another mount
namespace cannot be cloned, but counts as reachable: a container that keeps its volume after the host's `umount` goes on working.

`--allow-untraceable-callers` restores the former behaviour with its losses. The reproductions of those bugs pass it, and stay listed.

## What stays untraceable

- A 32-bit program has a thread ID, but only its writes and `fcntl` are decoded ([320](bugs/320-rwf-noappend.md)).
- A process outside the PID namespace can read through a descriptor that it has received. Its writes and locks are refused.
- Behind Samba, the mount sees smbd.

## Cost

Each open retains the root once more. An open and close took 161, 178 and 180 µs before, and 154, 190 and 171 µs after, alternately on 3 cores of a shared machine.
