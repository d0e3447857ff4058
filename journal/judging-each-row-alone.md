# Judging each row of a file alone

**The problem.** Release 0.4.0 let the rest of a file clear a row such as `0,1,2,100`
([doubtful-payment-files.md](doubtful-payment-files.md)). References that rose, or counted on by one, were taken for invoice numbers.
But a file sorted by amount rises too: `2,100` to `2,500` paid 10 for 11,500, and `19,98` beside `49,99` paid 68 for 6,997. A list of
nine currencies missed `SEK`. A list of harmless words passed `first payment` and `payee account`, since each word was on it. Opening
balances had a second, weaker reader, which founded `KEY,250,000` with 250.

| Option | Cost | |
|---|---|---|
| Better evidence from other rows | Every such rule has a file that fools it, and the failure is silent | No |
| Demand `--expect-total` for every file | Breaks every script, and most files have no doubtful row | No |
| Refuse a row that has two readings, whatever its neighbours hold | Files whose references are unquoted numbers of up to three digits need quotation marks or the total | Chosen |

Any text after the digits counts as a possible unit, so there is no list of currencies. A column describes only if the last word of its
name is a kind of text, such as `name` or `note`. One reader now serves both kinds of file, and the rule on cut amounts went from 102 lines to 40.

Of 203 variants of three payment files and one accounts file, as spreadsheets and people save them, none was misread. The 69 that were
refused got a message with the cause. One more, an accounts file with only a header, added a member without accounts, and is now refused.

**What no reader can see.** A file cut at a line break, or inside the last amount of `from,to,amount`, looks whole. Demanding a last line break
would refuse what many editors write. `--expect-total` catches both.

## Longer numbers

`0,1,12,3456` paid 12 in every file. Alone, that row cannot be told from `0,1,250,4711`, a payment with an invoice number.

| Option | Cost | |
|---|---|---|
| Any number after the amount is a doubt | The simplest rule, and it misreads nothing. It refuses every comma file whose references are invoice numbers, and spreadsheets do not quote those. | No |
| Up to four digits are a doubt | It refuses invoices 1000 to 9999, and still pays 33 for `33,333333` | No |
| Count cells: any number is a doubt unless every row has exactly the header's cells | A typed file that has invoice numbers and also leaves cells off needs quotation marks or the total | Chosen |

A cut adds a cell. Long decimals come from programs, which write every cell, so the cut row is too wide. Before, that passed if the spare cell was empty,
as in `0,1,12,3456,`. A person who leaves the last cell off does so in other rows too. Other rows only ever raise this doubt.

**What is left.** A file still pays 12 if every row that leaves off its last cell also has four or more digits after a comma in its amount. That file is,
byte for byte, an ordinary one with invoice numbers. Only the first option refuses it.
