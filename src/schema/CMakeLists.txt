overlay_add_proto(overlay_schema FILES tables.proto diagnostics.proto)
overlay_add_proto(overlay_host_api GRPC FILES host_api.proto LIBRARIES overlay_schema)
