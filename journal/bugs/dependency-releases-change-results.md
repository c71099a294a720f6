# A new release of a dependency changed a commit's result

**Found by:** A model tester, on a fresh install of 0.3.1.

**Symptom:** From uvicorn 0.60, the reply to an oversized header no longer named the limit, and `make test` failed. FastAPI warned that `docs_url` and `redoc_url` are deprecated.
While checking the lowest versions, we also found that `/api/v1/openapi.json` failed with FastAPI 0.115.0.

**Cause:** `make install` took the newest versions, and `BoundedHttpProtocol` relies on uvicorn's internals. The old FastAPI refuses a list in a schema's `type`.

**Fix:** The parser gets no byte beyond the limit, which passes with uvicorn 0.32.0, 0.59.1, 0.60.1, 1.0.0 and 1.0.1. `make install` uses `.ci/constraints.txt`, as an argument,
because `PIP_CONSTRAINT` would replace a constraint in pip's own configuration. uvicorn, PyYAML and httpx have upper bounds. The application serves the OpenAPI document itself,
since no argument omits only the HTML pages in all allowed versions of FastAPI. The schema of a trigger's slots uses `anyOf`.

**Tests:** `test_oversized_header_gets_a_response_that_names_the_limit` in `unit/api/test_limits.py`, and the tests of deprecated arguments and of OpenAPI in `unit/api/test_access.py`.

**Cost:** Each minor release of uvicorn needs a new bound. The build backend is not pinned.
