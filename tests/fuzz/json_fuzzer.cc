// Parses the input as the body of each HTTP request. Every failure must be Error(kInvalid).
#include "protocol/write_request.h"
#include "server/http/json_requests.h"

namespace snapknn::server {
namespace {

void RunParser(auto parse) {
  try {
    parse();
  } catch (const Error& error) {
    SNAPKNN_CHECK(error.GetCode() == ErrorCode::kInvalid);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  const std::string body(data, size);
  const ClusterConfig config{.space = {2, Metric::kCosine}};
  RunParser([&] { ValidateWrite(config.space, ParseJsonWrite(body, config)); });
  RunParser([&] { ParseJsonLookup(body, config); });
  RunParser([&] { ParseJsonSearch(body, config); });
  RunParser([&] { ParseJsonSnapshot(body); });
  RunParser([&] { ParseJsonSettings(body); });
  return 0;
}

}  // namespace snapknn::server
