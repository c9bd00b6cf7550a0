# Bug 748: SQLite reported an intact database as corrupt after a lost lock

**Found by** the independent tester of the clients (a model), after one cut.

**Cause.** A read under a lost lock gave `EIO`, which SQLite reports as `SQLITE_CORRUPT`. Some applications then delete the database.

**Fix.** That read gives `ENOLCK` if its process holds SQLite's shared lock. SQLite reports `SQLITE_IOERR_READ`. Other programs still get `EIO`.

**Test** (Linux 7.3.0-fc-v892): `clients/sqlite_reports_corruption_after_lost_lock`.
