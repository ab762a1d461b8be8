# Deleting the search index stopped a running console's searches and webhook

Found by an independent test of the operator's tools, by a model. The documents call it safe to delete, but searches
then got 503 and later calls no webhook.

## Cause
The console kept its connection to the deleted file.

## Fix
Each refresh compares the file's inode, and opens a new index if it has changed.

## Cost
One `stat` for each search.

## Test
`index_that_is_deleted_while_in_use_is_built_again`.
