# 844: the default policy could not meet a recovery point of 15 minutes

- **Found by** an independent tester, a model.
- **Symptom:** by reading: the recovery point's age is one interval plus a snapshot and its copy. A failing policy also used a number for a sealed tree every 5 s.
- **Cause:** the default interval was the whole target, and the retry delay was constant.
- **Fix:** the default is 10 minutes. The delay doubles up to a minute, or half of the interval.
- **Test:** `TestRetryDelayOfAScheduleGrows`.
- **Cost:** half as many snapshots again, by default.
- **Open:** a shard still has 4,194,303 numbers. More need another layout of the IDs, and reusing one is unsafe while any mount caches its tree.
