// Command openapi is the buf plugin with which "make generate" writes docs/openapi.json.
// It describes the unary calls that the public makes, in their JSON form.
package main

import (
	"encoding/json"
	"slices"

	"google.golang.org/protobuf/compiler/protogen"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/pluginpb"
)

// nodesOnly has the services that no gateway passes on to the public.
var nodesOnly = []string{
	"quorumglass/v1/intake.proto", "quorumglass/v1/handin.proto", "quorumglass/v1/handover.proto",
	"quorumglass/v1/witness.proto", "quorumglass/v1/work.proto",
}

// betweenNodes are the calls that only gateways and operators have a use for.
var betweenNodes = []string{"AwaitNeed"}

const introduction = `The calls that a gateway serves, as JSON. api.md explains them and their refusals.
The API calls a poll a job, a pass a credential, and a voter number a serial.
A key, the network's id and a ballot's fingerprint are 64 hexadecimal digits. Other bytes are base64.
WatchJobs is a stream, which OpenAPI cannot describe.`

type object = map[string]any

func main() {
	protogen.Options{}.Run(func(plugin *protogen.Plugin) error {
		plugin.SupportedFeatures = uint64(pluginpb.CodeGeneratorResponse_FEATURE_PROTO3_OPTIONAL)
		encoder := json.NewEncoder(plugin.NewGeneratedFile("openapi.json", ""))
		encoder.SetEscapeHTML(false)
		encoder.SetIndent("", "  ")
		return encoder.Encode(describe(plugin.Files))
	})
}

func describe(files []*protogen.File) object {
	paths, types := object{"/cast": object{"post": cast()}, "/stub": object{"post": stub()}}, schemas{"Error": errorSchema()}
	for _, file := range files {
		for _, message := range file.Messages {
			if message.Desc.Name() == "CastResponse" { // no call names it
				types.message(message)
			}
		}
		if slices.Contains(nodesOnly, file.Desc.Path()) {
			continue
		}
		for _, service := range file.Services {
			for _, method := range service.Methods {
				if !method.Desc.IsStreamingServer() && !slices.Contains(betweenNodes, method.GoName) {
					paths["/"+string(service.Desc.FullName())+"/"+method.GoName] = call(method, types)
				}
			}
		}
	}
	refused := object{"description": "Refused. After 429 or 503, send the same request again.", "content": content("application/json", ref("Error"))}
	return object{
		"openapi":    "3.1.0",
		"info":       object{"title": "Quorumglass", "version": "v1", "description": introduction},
		"paths":      paths,
		"components": object{"schemas": types, "responses": object{"Refused": refused}},
	}
}

// call describes a method's POST, and its GET if it only reads.
func call(method *protogen.Method, types schemas) object {
	request := content("application/json", types.message(method.Input))
	operation := func(id string) object {
		answer := object{"description": "The answer.", "content": content("application/json", types.message(method.Output))}
		return explained(object{"operationId": id, "tags": []string{method.Parent.GoName}, "responses": orRefused(object{"200": answer})}, method.Comments)
	}
	post := operation(method.GoName)
	post["requestBody"] = object{"required": true, "content": request}

	options, _ := method.Desc.Options().(*descriptorpb.MethodOptions)
	if options.GetIdempotencyLevel() != descriptorpb.MethodOptions_NO_SIDE_EFFECTS {
		return object{"post": post}
	}
	get := operation(method.GoName + "ByGet")
	get["parameters"] = []object{
		{"name": "encoding", "in": "query", "required": true, "schema": object{"type": "string", "enum": []string{"json"}}},
		{"name": "message", "in": "query", "required": true, "content": request},
	}
	return object{"post": post, "get": get}
}

// cast describes the one call that is not Connect's.
func castAnswer(description string) object {
	return object{"description": description, "content": content("application/proto", ref("CastResponse"))}
}

func stub() object {
	operation := cast()
	operation["operationId"] = "Stub"
	operation["description"] = "From edition 3: shows a ballot's stub, to get a ticket and ask for room. Answers are as for Cast."
	operation["parameters"] = []object{{
		"name": "ticket", "in": "query", "schema": object{"type": "string"}, "description": "A ticket that a gateway has given for the ballot.",
	}}
	operation["responses"] = orRefused(object{
		"200": castAnswer("The ballot was counted before. The body has its receipt."),
		"202": castAnswer("The ballot is timely. The status comes at once; the body ends later with room, a pause, a receipt or a refusal."),
		"203": castAnswer("The ballot is late. The body ends by the seal, with a receipt or a refusal."),
	})
	return operation
}

func cast() object {
	return object{
		"operationId": "Cast",
		"tags":        []string{"Casting"},
		"description": "Casts a ballot. casting.md says which gateway to ask, and when to ask another. Answers are binary Protocol Buffers, and refusals JSON.",
		"parameters": []object{{
			"name": "copy", "in": "query", "allowEmptyValue": true, "schema": object{"type": "string"},
			"description": "Present if the ballot is in line at another gateway.",
		}},
		"requestBody": object{"required": true, "content": content("application/octet-stream", object{"type": "string", "format": "binary"})},
		"responses": orRefused(object{
			"200": castAnswer("The ballot was counted before. The body has its receipt."),
			"202": castAnswer("The ballot is in line, and not yet counted. The status comes at once; the body ends later with a receipt or a refusal."),
		}),
	}
}

func errorSchema() object {
	text := func(description string) object { return object{"type": "string", "description": description} }
	detail := object{"type": "object", "properties": object{
		"type":  text("quorumglass.v1.Refusal"),
		"value": text("The Refusal in binary Protocol Buffers, as base64 without padding."),
	}}
	return object{"type": "object", "required": []string{"code"}, "properties": object{
		"code":    text("Connect's code, such as not_found."),
		"message": text("Begins with the reason, such as NotFound, if there are details."),
		"details": object{"type": "array", "items": detail},
	}}
}

func orRefused(responses object) object {
	responses["default"] = object{"$ref": "#/components/responses/Refused"}
	return responses
}

func content(mediaType string, schema object) object {
	return object{mediaType: object{"schema": schema}}
}
