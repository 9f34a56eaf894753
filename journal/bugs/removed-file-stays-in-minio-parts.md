# MinIO kept the parts of a removed file

Case: `outside/removed-file-stays-in-minio-parts`.

**Found by** the independent tests of 0.9.0.

**It showed** when an inbox had been killed while it copied a large file.

**Cause.** MinIO lists unfinished uploads only by an object's whole name, and was asked by its folder's.

**Fix.** A removal reads the file's name from any store's record, and asks by both.

**Tests.** `a_bucket_is_asked_to_destroy_a_file_by_its_very_name_although_it_has_no_record`.
