"""Translates a VOEvent, such as GCN's classic SNEWS notice, into the fields of a GCN JSON notice."""

from typing import Any
from xml.etree import ElementTree

# GCN's SNEWS and Super-Kamiokande supernova notices.
_SUPERNOVA_PACKET_TYPES = ("149", "175")
# Substrings of the event's concept or of its IVORN's stream. The first match decides.
_MESSENGERS_BY_MARKER = {
    "neutrino": "Neutrino",
    "supernova": "Neutrino",
    "/snews#": "Neutrino",
    "/lvc#": "GW",
    ";em.": "EM",
    "/swift#": "EM",
    "/fermi#": "EM",
}


class _TreeBuilder(ElementTree.TreeBuilder):
    def doctype(self, *_: object) -> None:
        """A document type can define entities that expand far beyond the size limit of a request."""
        raise ValueError("a VOEvent has no DOCTYPE")


def decode_voevent(content: bytes) -> dict[str, Any]:
    """Raise ValueError unless `content` is a VOEvent."""
    try:
        root = ElementTree.fromstring(content, ElementTree.XMLParser(target=_TreeBuilder()))
    except (ElementTree.ParseError, ValueError, LookupError) as error:
        raise ValueError(f"the alert is not valid XML: {error}") from error
    if root.tag.rpartition("}")[2] != "VOEvent":
        raise ValueError(f"the root element is {root.tag[:100]!r}; expected VOEvent")
    parameters = {
        element.get("name", "").lower(): element.get("value", "").strip().lower()
        for element in root.iterfind(".//{*}Param")
    }
    flags = {name for name, value in parameters.items() if value in ("true", "1")}
    role = root.get("role", "observation").strip().lower()
    is_retraction = "retraction" in flags or root.find(".//{*}EventIVORN[@cite='retraction']") is not None
    ivorn = root.get("ivorn", "").strip()
    # Each update has a new IVORN, but the same TrigID.
    trigger_id = parameters.get("trigid")
    return {
        "id": f"{ivorn.partition('#')[0]}#{trigger_id}" if trigger_id else ivorn,
        "trigger_time": root.findtext("{*}WhereWhen//{*}ISOTime"),
        "alert_type": "retraction" if is_retraction else "initial",
        "alert_tense": "test" if flags & {"test", "internaltest"} else role,
        "messenger": "Neutrino" if parameters.get("packet_type") in _SUPERNOVA_PACKET_TYPES else _find_messenger(root),
    }


def _find_messenger(root: ElementTree.Element) -> str | None:
    concepts = ((element.text or "").strip() for element in root.iterfind("{*}Why//{*}Concept"))
    text = ";".join([root.get("ivorn", ""), *concepts]).lower()
    return next((messenger for marker, messenger in _MESSENGERS_BY_MARKER.items() if marker in text), None)
