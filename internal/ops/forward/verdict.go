package forward

import (
	"bytes"
	"fmt"
	"net/http"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tessel-network/tessel/api"
)

// verdictOf reads a URL's reply, which may be that of a proxy in front of the sequencer. It returns a verdict, or a *failure.
func verdictOf(status int, body []byte) error {
	var reply struct {
		Version string         `json:"jsonrpc"`
		Result  jsontext.Value `json:"result"`
		Error   *struct {
			Code    int    `json:"code"`
			Message string `json:"message"`
		} `json:"error"`
	}
	isJSON := json.Unmarshal(body, &reply) == nil
	switch {
	case !isJSON:
	case reply.Error != nil && reply.Error.Code != 0:
		if isVerdict(status, reply.Version, reply.Error.Code) {
			return refusalOf(&api.Error{Code: reply.Error.Code, Message: fmt.Sprintf("%.500s", reply.Error.Message)})
		}
	case status == http.StatusOK && reply.Result.Kind() == 'f':
		return api.ErrRejected
	case status == http.StatusOK && isAcceptance(reply.Result) && reply.Error == nil:
		return nil
	}
	return &failure{summary: fmt.Sprintf("gave HTTP %d and no verdict", status), cause: fmt.Errorf("HTTP %d: %.200q", status, body), maybeTaken: !turnsAway(status), status: status}
}

// isAcceptance is true of the method's own result, and of a transaction's hash.
func isAcceptance(result jsontext.Value) bool {
	return result.Kind() == 't' || bytes.HasPrefix(result, []byte(`"0x`))
}

// isVerdict tells a JSON-RPC error from a proxy's error page, which may be JSON of the same shape.
func isVerdict(status int, version string, code int) bool {
	switch {
	case status == http.StatusServiceUnavailable:
		return code == api.ErrNotLive.Code || code == api.ErrLimit.Code
	case isGatewayError(status):
		return false
	}
	isHTTPStatus := code >= 400 && code < 600
	return !isHTTPStatus && (version == "2.0" || status == http.StatusOK || (code < 0 && turnsAway(status)))
}

// isGatewayError is true of what a proxy answers when it has no reply to pass on, whether or not it has delivered the request.
func isGatewayError(status int) bool { return status >= http.StatusBadGateway }

// turnsAway is true of a status that is given only before a request is acted on.
func turnsAway(status int) bool {
	switch status {
	case http.StatusFound, http.StatusSeeOther, http.StatusNotFound:
		return false // a gateway error becomes one of these if the proxy's error page is elsewhere, or is missing
	}
	return status >= http.StatusMultipleChoices && status < http.StatusInternalServerError
}

// gethTimedOut is the code with which go-ethereum's server gives up waiting for a call, which goes on.
const gethTimedOut = -32002

// refusalOf keeps the sequencer's own words for a rejection, since wallets match them.
func refusalOf(e *api.Error) error {
	switch e.Code {
	case api.ErrNotLive.Code:
		return &failure{summary: "is not taking transactions"}
	case api.ErrNoMethod.Code, api.ErrInvalidRequest.Code, api.ErrParse.Code:
		return &failure{summary: "does not serve the method", cause: e}
	case api.ErrOutcomeUnknown.Code, api.ErrInternal.Code, gethTimedOut:
		return &failure{summary: "failed", cause: e, maybeTaken: true}
	case api.ErrLimit.Code:
		return e
	}
	return &api.Error{Code: api.ErrRejected.Code, Message: e.Message}
}
