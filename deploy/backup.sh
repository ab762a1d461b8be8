#!/usr/bin/env bash
# Updates BACKUP to be a copy of the directory ARCHIVE, while the cluster runs. docs/outages.md has the restore.
#
# Usage: backup.sh ARCHIVE BACKUP
#
# Each object is copied before those that it names, so that the copy has them all. parked/complete is
# left out, because the copy may lack the markers of the newest calls.
set -euo pipefail
archive=${1:?usage: backup.sh ARCHIVE BACKUP} backup=${2:?usage: backup.sh ARCHIVE BACKUP}

copy_objects() {
    # A lost mount, a new archive or a partly restored one must not empty the backup.
    test -f "$archive/archive-id" || { echo "$archive is not mounted: it has no archive-id" >&2; exit 1; }
    test ! -e "$backup/archive-id" || cmp "$archive/archive-id" "$backup/archive-id"
    local missing_lists
    missing_lists=$(rsync -rni --ignore-existing --ignore-missing-args --include='*/' --exclude='*[!0-9]*' \
        "$backup/streams" "$archive/")
    test -z "$missing_lists" || { echo "$archive lacks calls that $backup has" >&2; exit 1; }
    # Status 24 means that a file vanished meanwhile.
    rsync -a --delete "$@" || test $? = 24
}

mkdir -p "$backup"
copy_objects --ignore-missing-args --delete-excluded --exclude=/parked/complete \
    "$archive/streams" "$archive/parked" "$backup/"
copy_objects --exclude=/streams --exclude=/parked --exclude=/packs --exclude=/staging "$archive/" "$backup/"
copy_objects --ignore-missing-args "$archive/packs" "$backup/"
