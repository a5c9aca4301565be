"""Parts of Substrait plans, as the fields of their messages."""

import base64

from substrait.proto import Plan

_ANCHORS = {}


def of_type(name, **parameters):
    return {name: {"nullability": "NULLABILITY_NULLABLE", **parameters}}


I32, I64, FP64, DATE = map(of_type, ("i32", "i64", "fp64", "date"))


def column(position, steps_out=0):
    scope = {"outer_reference": {"steps_out": steps_out}} if steps_out else {"root_reference": {}}
    return {"selection": {"direct_reference": {"struct_field": {"field": position}}, **scope}}


def constant(**value):
    return {"literal": value}


def invoked(name, gives, *values):
    anchor = _ANCHORS.setdefault(name, len(_ANCHORS))
    return {"function_reference": anchor, "output_type": gives, "arguments": [{"value": value} for value in values]}


def call(name, gives, *values):
    return {"scalar_function": invoked(name, gives, *values)}


def table(name, **columns):
    schema = {"names": [*columns], "struct": {"types": [*columns.values()]}}
    return {"read": {"named_table": {"names": [name]}, "base_schema": schema}}


def relation(kind, emit=None, **fields):
    return {kind: {"common": emit and {"emit": {"output_mapping": emit}}, **fields}}


def grouped(rows, keys, sets, *measures, emit=None):
    groupings, measures = [{"expression_references": keys} for keys in sets], [{"measure": it} for it in measures]
    return relation("aggregate", emit, input=rows, grouping_expressions=keys, groupings=groupings, measures=measures)


def as_result(rows, width, producer="", version=0):
    plan = Plan(
        version={"producer": producer, "minor_number": version},
        extensions=[{"extension_function": {"name": name, "function_anchor": at}} for name, at in _ANCHORS.items()],
        relations=[{"root": {"input": rows, "names": [f"c{at}" for at in range(width)]}}],
    )
    return {"id": "answer", "substrait": base64.b64encode(plan.SerializeToString()).decode(), "output": "result"}
