# Bugs 507 and 603: loans

**Found by** the independent testers of sealing, of mobility and of the known issues (models).

## How they showed

- 603: a cut just after a remote `chmod -R` left 200 of 200 files unreadable on both sides. Loans also waited behind the copy of an unrelated large file, so that state could last for hours.
- 507: `chmod -R a-w` and then `seal` at another site made that site the owner of the sealed tree for good. Its loss lost a tree of which it stored nothing.

## Cause

A [loan](../remote-tools.md) moved the ownership of up to 4,096 fragments without their extents, on the guess that a recursive change would reach them.

## Fix

Loans are removed. Lending only fragments without extents would have ended 603 but not 507, since directories are lent too, and a lost borrower would still have
taken returned changes with it. Lending files with their bytes is a move of a library because of a `chmod`.

Disks of format version 2 can contain loans. Their log entries apply as before, the borrower returns each loan within 5 s in a task of its own,
and the lender keeps its backup until then.

## Cost

Each remote removal, attribute change and `mkdir` takes a round trip again. docs/benchmarks.md has the figures. `move` before a long recursive change avoids that.

## Tests

`TestRemoteAttributeChangesLeaveFilesWithTheirExtents` fails with loans. Its first version read the owner from the mount's cache and passed with them; it now asks the owner.
`TestStoredLoansReturnToTheirExtents` and the other tests of `loan_test.go` log a loan as version 2 did.
