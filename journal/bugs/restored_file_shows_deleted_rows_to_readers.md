# A restored file showed deleted rows until its node started

See [the same fault on a joining node](file_of_replaced_disk_shows_deleted_rows.md).
