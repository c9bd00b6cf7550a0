#!/bin/sh
# Usage: wait-for-disks.sh [ARGUMENT...]
# Returns when systemd has no job for a mount that contains a path among the arguments, which are flags of "roamfs node".
# Like After= on those mounts, it does not wait for a disk whose mount has failed.
for argument; do
  path=${argument#--*=}
  while [ "${path#/}" != "$path" ] && [ "$path" != / ]; do
    unit=$(systemd-escape --path --suffix=mount "$path")
    while [ -n "$(systemctl show --property=Job --value -- "$unit")" ]; do
      sleep 0.5
    done
    path=$(dirname "$path")
  done
done
