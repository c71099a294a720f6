"""Reads a file around its bad sectors."""

from runctl.storage.disk import BLOCK_SIZE, Disk, DiskSpan, is_resource_shortage, round_up_to_block

MAX_BAD_BLOCK_COUNT = 16


async def read_around_bad_blocks(disk: Disk, name: str, file_size: int) -> memoryview:
    """Return the file with zeros for its unreadable blocks.

    Raise OSError if all or many are unreadable. That is a failure of the disk, after which the data may be intact.
    """
    bad_size = 0

    async def read_parts(offset: int, size: int) -> list[memoryview]:
        nonlocal bad_size
        try:
            return await disk.read_spans(name, [DiskSpan(offset, size)], bypass_cache=True)
        except OSError as error:
            if is_resource_shortage(error):
                raise
            if size <= BLOCK_SIZE:
                bad_size += size
                if bad_size == file_size or bad_size > MAX_BAD_BLOCK_COUNT * BLOCK_SIZE:
                    raise
                return [memoryview(bytes(size))]
        first_size = round_up_to_block(size // 2)
        return await read_parts(offset, first_size) + await read_parts(offset + first_size, size - first_size)

    parts = await read_parts(0, file_size)
    return parts[0] if len(parts) == 1 else memoryview(b"".join(parts))
