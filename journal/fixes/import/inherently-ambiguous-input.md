# Two inputs whose meaning no program can decide

Model testers reported both. In each, the same bytes have two meanings, so any rule is wrong for one of them. The documents state the rule.

| Input | One meaning | The other | Rule |
|---|---|---|---|
| The Kafka item `{"scenes": [{"end_time": 3000000000}]}` | A scene ends after 3 s, in nanoseconds | It ends in 2065, in Unix seconds | The message is [invalid](../../../docs/manual/kafka.md#invalid-messages). It is stored and logged, so it can be produced again. The other choice would drop an expire time without a trace |
| `items_2.csv` beside `items.csv`, with common IDs | A stale copy | A later part with updates | The [last row wins](../../../docs/internals/import-files.md#passes), and a warning counts the others. The import promises that order, so refusing the pair would break valid input |

Other evidence does not decide them. The name of the list is the producer's choice. A limit on the distance of the time still leaves offsets just above 1.8 s, and drops distant expire times.
A file's modification time is that of the copy or the download, and an update may repeat every ID, as a copy does.
