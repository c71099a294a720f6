"""Trigger decisions."""

from fastapi import APIRouter, Response

from runctl.api.schemas.triggers import TriggerBatch, TriggerBatchResult
from runctl.api_server.auth import AlertSource
from runctl.api_server.context import Context
from runctl.api_server.store_guard import StoreGuard
from runctl.api_server.triggers.dispatcher import TriggerDispatcher
from runctl.api_server.triggers.statistics import OpenRunStatistics

router = APIRouter()
SERVICES = [TriggerDispatcher, OpenRunStatistics]


@router.post("/triggers", response_model=TriggerBatchResult)
async def send_triggers(context: Context, principal: AlertSource, batch: TriggerBatch) -> Response:
    """Read out each decision's window as a trigger record. This needs an open run, but no lock, etcd or controller.

    A refusal is a decision's `disposition`, not an error. After an error, repeat the request at any server.
    """
    is_muted = context.get_service(StoreGuard).is_source_muted(principal.name)
    result = await context.get_service(TriggerDispatcher).dispatch_triggers(batch.decisions, is_muted)
    return Response(result.model_dump_json(), media_type="application/json")
