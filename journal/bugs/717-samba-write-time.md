# Bug 717: Samba reported an old write time while a file was open

**Found by** the independent tester of the connectors (a model). A new session missed another site's save of 5 s before.

**Cause.** `smbd` keeps a write time in each open file's share mode record, to imitate the delayed updates of Windows, and reports that one.

**Fix.** A setting stops that for listings. The module of [bug 715](715-samba-rename.md) corrects the record at each `fstat`, and makes one after each open.
A time that a client has set through a handle still holds until that is closed, as on Windows.

**What failed first.** With the suggested `smbd getinfo ask sharemode = no`, Samba 4.17 reports the year 1970 for each file.

**Cost.** One `fstat` per open.

**Test.** `clients/samba_reports_old_write_time`, which now also checks the response to the open.
