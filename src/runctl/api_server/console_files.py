"""The shift console's static files. They hold no cluster data, so they need no token."""

from pathlib import Path

from fastapi import APIRouter, Response

from runctl.api.errors import NotFoundError
from runctl.api_server.context import Context

router = APIRouter(include_in_schema=False)

_DIRECTORY = Path(__file__).with_name("console")
_MEDIA_TYPES = {".html": "text/html", ".js": "text/javascript", ".css": "text/css", ".svg": "image/svg+xml"}
# Read once, so that a request never reaches the file system, and an upgrade on disk cannot mix two versions.
_CONTENTS_BY_PATH = {
    path.relative_to(_DIRECTORY).as_posix(): path.read_bytes()
    for path in _DIRECTORY.rglob("*")
    if path.suffix in _MEDIA_TYPES
}
# Trusted Types without a policy make every assignment to innerHTML and similar properties throw.
_CONTENT_SECURITY_POLICY = (
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; base-uri 'none'; form-action 'none'; "
    "frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'; "
    "connect-src 'self' https://127.0.0.1:* https://localhost:*"
)


@router.get("/")
async def get_console_page(context: Context) -> Response:
    return await get_console_file(context, "index.html")


@router.get("/console/{path:path}")
async def get_console_file(context: Context, path: str) -> Response:
    if path not in _CONTENTS_BY_PATH:
        raise NotFoundError(f"the console has no file {path[:200]!r}; its page is at /")
    headers = {
        "Content-Security-Policy": " ".join([_CONTENT_SECURITY_POLICY, *context.spec.list_api_endpoints()]),
        "X-Content-Type-Options": "nosniff",
        "Referrer-Policy": "no-referrer",
        "Cache-Control": "no-cache",
    }
    return Response(_CONTENTS_BY_PATH[path], headers=headers, media_type=_MEDIA_TYPES[Path(path).suffix])
